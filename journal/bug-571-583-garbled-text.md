# 571 and 583. A setting and an error were garbled

**571.** `config.toml` was decoded with replacement characters, so a name in Windows-1252 lost its accents. Now the one function that reads such files refuses, and names the line.
Guessing the code page was rejected: the same bytes are other letters in 1250 and 1251. Keys and tables of providers are still read leniently, since only their ASCII is used.
The cost is that a comment in such a code page now stops a start too.

**583.** Every control character in an error was replaced, to keep players' text from driving a terminal. Now lines are kept and indented, so that none can pass for other output.

**Tests.** `pasting::a_setting_in_a_windows_code_page_…`, and the misspelt catalog in `patches::`.
