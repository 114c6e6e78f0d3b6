# 370. After a lost network, `status` named a friend who did not suffice

**Found by** a tester, which is a model.

**How it showed.** Bob's network dropped, and Cy and then Ada quit. He was told to wait for "Ada or Cy". Cy came, and he still could not play.

**Cause.** A replica trusted its list of voters unless its peer had been stopped.

**Fix.** A replica that has heard no member at some time since it lost its coordinator asks for all former members, as after a start (`may_have_been_cut_off`).

**Cost.** Friends who all crash look just the same. So all are asked for then too, with "Fewer may do". A test on processes expected one of two, and now expects both.
That also mends K103's reboot among three friends, so its expected failure now has five.

**Test.** `stalls::the_friends_who_are_asked_for_after_a_lost_network_or_a_pause_suffice` failed before. The tester's script holds, with a pause too.
