# A campaign hid an attack that turned critical

**Found by.** An independent test, run by a model.

**How it showed.** A member grew from 0.2 to 3.7 Gbit/s with no message.

**Cause.** An attack that had ended had raised the campaign's mark for good, and growth below the mark was never news.

**Fix.** A member that turns critical or grows tenfold is in the next summary, which goes at once if it makes the campaign critical.

**Cost.** Up to one more message a minute for a campaign whose members grow.

**Test.** `a_campaigns_member_that_turns_critical_is_news_though_a_larger_attack_has_passed`.
