# A thinned tracker vouched for calm

**Found by.** A review of overload, and a property test.

**How it showed.** An owner that kept one sample in 30 or more missed floods of several times the floor. It supported `clear` meanwhile, and its time was listed as watched.

**Cause.** Thinning only marked an owner as not current.

**Fix.** A router that overload has left under a quarter of its usual samples counts as unheard. With more than f of those the tracker vouches for no calm, and the time is unwatched. Liars cannot cause that, since the busiest routers are thinned first. Thinning that lasts still becomes the usual rate.

**Test.** `a_starved_tracker_names_no_other_host_and_misses_one_only_where_it_vouches_for_no_calm`, in the tracker.
