# Bug 70: `backup` replaced a symbolic link

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** A link to a backup on another disk became a file on this one, and the backup that it had led to was never renewed.

**Cause.** The draft was renamed to the link's own name.

**Fix.** Links are followed first, even one whose target does not exist yet.

**Test.** `backups::a_backup_goes_where_a_symbolic_link_leads`.

**Cost.** Nothing.
