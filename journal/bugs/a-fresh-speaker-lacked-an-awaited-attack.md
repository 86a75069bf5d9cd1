# A fresh speaker's first table lacked an attack that was still awaited

**Found by** an independent tester, on 0.8.0.

**How it showed.** A region's collector was down, and the controller and its speaker started with no folder. The router dropped that region's diversion for 3 s.

**Cause.** The controller waits 3 s before it acts on an attack that no judge sees. The speaker got its table meanwhile, and sent End-of-RIB.

**Fix.** A speaker that announces nothing gets no table until each attack of the first list has been acted on. A flood that begins in those 3 s waits too.

**Test.** `the_route_of_an_attack_that_no_judge_sees_outlasts_the_loss_of_both_folders`.
