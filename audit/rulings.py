"""Where two promises cannot both hold, the project has ruled which one yields. Nothing else excuses a failure.

A check that finds such a case still yields it, as `Excused`, and the report counts it under the ruling's words.
"""

THAWS = "in a world founded with --thaws, voters that have promised wait for their custodian"
REBOOT = "a bare majority with a rebooted member goes on waiting"


class Excused(str):
    def __new__(cls, what, ruling):
        excused = super().__new__(cls, what)
        excused.ruling = ruling
        return excused
