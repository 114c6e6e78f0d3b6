# Suspects that are no bugs

## Any player's `snapshot` shows everybody's letters

It does, and no promise is broken. Letters are part of a cell's state, SECURITY.md says that any invited peer can read every cell, and GAME.md that a mailbox is not encrypted.
In a world of nine everybody hosts every mailbox anyway. Snapshots cannot leave letters out: backups and friends' copies are made of them, and must hold every confirmed
letter ([8](bug-08-copies-miss-letters.md)). Only encrypting each letter for its reader would hide them, which is a new feature, and voters could then not check the text.
GAME.md named only the hosts as possible readers, and now names everybody.
