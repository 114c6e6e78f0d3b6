"""Probation, from the command line."""

from trials.stage import Friend

from . import issue


@issue
async def letter_on_probation_ends_unknown(stage):
    ada, bo = await stage.world(2, always_on=True)
    cy = Friend(stage, "Cy").start("join", await ada.invite(screening="probation"))
    await cy.do("walk", to={"x": 128, "y": 128})
    code, said = await cy.run("act", "letter", bo.key, "hello")
    return code == 4 and said
