# 500. Refused settings erased the remembered public address

**Found by** a tester (a model), on real processes.

**How it showed.** A form with a new public address and a taken port was refused, and the world came back without its `--advertise`.

**Cause.** The undo saved the old form as if it were a new one, and so cleared the profile's address. It also rewrote `config.toml` without its comments.

**Fix.** The launcher keeps the files' bytes and the profile's address beforehand, and puts those back. It costs nothing.

**Test.** "refused settings leave the remembered public address and the file as they were", in `web/test/settings.test.ts`.
