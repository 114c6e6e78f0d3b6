"""What other commands take and say."""

from . import issue, must


@issue
async def backup_has_what_was_erased(stage):
    ada, file = await stage.found("Ada"), stage.root / "backup"
    await ada.do("say", text="a rude word")
    await must(ada, "erase", "chat", ada.key)
    await must(ada, "backup", file)
    return b"a rude word" in file.read_bytes() and "a backup from after the erasure has the words"
