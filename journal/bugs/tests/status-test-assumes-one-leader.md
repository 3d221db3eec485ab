# A test of `status` assumed that the leader stays

**Found by** one failure of `the_status_of_a_world_that_is_not_saving_begins_with_the_cause_and_the_action` on an overloaded host.

**Cause.** The test waited until the JSON showed the stall, and then expected it in two further outputs. A slow disk had moved the leadership in
between, and a new leader reports a stall only once a snapshot of its own is 3 s overdue.

**Fix.** The test waits for the cause in each form of the output, and checks the other fields in that same output.
