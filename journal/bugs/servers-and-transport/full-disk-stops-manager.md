# A disk that another program filled stopped the manager on it

**Found by** a model that tested full disks.

**How it showed.** The manager could write no log. If that hit a majority, no snapshot could be deleted to free space.

**Cause.** Only the stores left space for the managers.

**Fix.** A manager keeps a file of 4 MiB, and shortens it by 16 KiB or more for each write that finds no space. It refills the file when
space is back. A manager whose reserve is spent is out of service until then, as before.

**Test.** `writes_to_a_full_file_system_succeed_until_the_reserve_is_spent`, with a modelled file system.

**Cost.** 4 MiB for each manager.
