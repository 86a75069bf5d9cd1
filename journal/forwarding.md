# Victims behind lone vantages and split cells

## The problem

One tracker decides a group, where all of its samples meet. Behind lone vantages, in a split cell, and for a guard that spans cells, they meet nowhere.
0.5.0 sent abridged tables, which a judge added up by a second copy of the rule, and by a third for cells with many liars. Each fix had to be made in all of them.
A table has few addresses, so judges named whole /16s for scattered victims, and a judge that missed a claim could renew `clear`.

## Options

| option | why not |
|---|---|
| Name no victims there | It removes a feature |
| Keep the tables | Two rules for ever, and the wide names |
| Send every sample to the judges | A lone vantage's budget can be 8 pages a second |
| Send each sample of a risen key once | In a model with 95% loss, that named 1% of the thin floods |
| **Repeat each risen key's whole window, thinned, with its baseline** | Chosen |

The code is in `crates/tracker/src/forward/`. These choices made it work:

- **The unit is one router's samples of one key.** A collector of 300 routers cannot fit a key in a page, and a liar's decoys must wait in its own line.
- **Thinning merges neighbours of one class.** Each class keeps its exact count of packets, so no counts travel apart from the weights.
- **The judge learns nothing.** Baselines stay with the senders, so a judge that restarts is warm with its first page. Its answers say which samples are a flood's. A sender that gets no answer does not learn a warm key that has risen.
- **Silence about a key is calm only if the judge has all of the router's other keys.** So each router's watermark travels with a count of those.
- **Senders are picked by their luck.** The rule takes the logarithm of the number of ways to pick them off its evidence.

## Measured

All in virtual time, with the same datagrams for both designs. Each cell gives the tables, then forwarding.

An outside generator's population of floods: 80 in each run, on one fresh seed for each layout, with a quarter of the routers hiding them. The first row is from forwarding's first form.

| layout | caught | wrong verdicts | median | sized |
|---|---|---|---|---|
| lone vantages | 94.8%, 94.8% | 0, 0 | 654, 669 ms | 86%, 75% |
| each cell over all collectors | 85.6%, 85.6% | 0, 0 | 1,423, 1,205 ms | 76%, 70% |

`unguarded.toml`, cut to 24 routers with no liars: 96 floods on six seeds (`rig evaluate --layout L --report-loss P`). No run had a false attack.

| layout, and pages lost | caught | median | attacks with a fault in their record |
|---|---|---|---|
| lone, none | 76.0%, **80.2%** | 1,793, **1,579** ms | 0, 0 |
| lone, 95% | 69.8%, **80.2%** | 2,734, **1,828** ms | 12, **3** |
| four pairs of collectors, none | 79.2%, **80.2%** | 1,697, **1,339** ms | 0, 0 |
| four pairs, 95% | 79.2%, **80.2%** | 1,587, **1,394** ms | 3, 3 |

That table is from before faults 4 to 7 below were mended. Two more seeds of its last row, afterwards, caught 84.4% and 87.5% of 32 floods, with medians of 303 and 364 ms, and with one fault and none.
`benign.txt` with `collectors=0`, on one seed, raised no attack through forwarding.
[Names from the address tree](names-from-the-tree.md) has the campaigns, where the gain is largest.

**What it costs:**

- **CPU.** With no loss the judges took 1.7 to 2.4 times as much, and the senders 1.2 to 1.6 times. With 95% lost, collectors of a split cell took about 4 times as much.
- **Availability under heavy loss.** With 95% lost, a calm cell of 24 lone vantages read unknown for 24% of the time, against 15%. The split cell did for 7%, against 1.4%. A calm router has some key rise about every 6 s, and its calm then needs two kinds of page.
- **Sizes while a guard's router hides the flood.** A judge cannot tell that router from a standby, since neither forwards. So a guard of four reads three quarters of the truth.

## What failed

1. **Picking keys sooner in proportion to the sender's share.** A lone vantage then followed nearly every destination. Only the volume that picks a key is scaled now, and not the count of samples.
2. **Thinning a thinned window as if it were fresh.** Old samples collapsed into one, and a flood that a judge first heard after 5 s was dated 4 s late. Each sample now remembers how many it stands for.
3. **Thinning by class alone.** A carpet beside one forty times as loud kept 10 samples a second, and ended 1.5 s late. Each named flood is now thinned apart.
4. **Counting the freshest keys against the sender's count.** A rise that was over stood in for one that was lost, and a carpet ended in mid-flood. Each excerpt now says for how long it will be sent.
5. **Refusing a cold sender that has a warm twin, by the router's warmth.** When both were cold for one key, each was refused for the other.
6. **Dropping the judge's finding of calm while it lacked the rises of f + 1 routers.** With 95% lost, the split cell read unknown for 29% of the time. Their calm is now only cut short at that time, and senders repeat more often while their questions go unanswered. We did not measure those two apart.
7. **Letting one sample stand for a flood's whole window** when the budget was spent. A peak read 2.8 times the truth. With two samples for each doubling of age, 88% of the floods were sized rightly under loss, up from 62%, on the two seeds that showed the fault. Only a lossy line keeps them. Kept always, they sized 94% rightly, but two tests of split cells ended their attacks late.

We had also guessed that withholding each router's own calm would be enough. But six calm routers of eight are a quorum, and the other two confirm a flood.

## What real processes and the drills showed

All of that was measured with a large budget, mature baselines and small cells. The drills have none of those, and ports of older tests to these layouts found more.

| symptom | cause | change, and what it gained by itself |
|---|---|---|
| A guard of four read three quarters of a flood that one of its routers hid | The judge could not tell that router from a standby | The judge asks each silent router whether it carries the victim. A digest of the prefixes in every page was set aside, since it saturates on a router that guards many |
| With 95% lost, 24 calm lone vantages read unknown for 36% of the time, and a split cell for 14%. The tables had 25% and 10% | A judge needs all of a sender's excerpts from after its latest rise, but only the newest was repeated quickly | A small sender repeats them all: 16% and 0.5% (two seeds of 100 s; other changes landed between the runs) |
| Twelve calm split cells read unknown nearly all the time, where one alone was clear | One collector of 45 routers kept 2,000 excerpts, four times its budget. See below | 200 to 800 excerpts, and 99.5% known |
| Slow ramps were learned | A sender trimmed its own routers' growth away | It holds each router to a part of the allowance, which only makes it forward. The judge gets the settled level, and caps the whole. Capping for good at the sender would name a tunnel that grows through two of a hundred routers |
| Usual traffic above a new ceiling became three to five attacks | The next excerpt gave the flood back the baseline that the ceiling had voided | Its limits are set anew with each baseline |
| After a judge's restart, the links' flood was recorded beside its victim's | A handover came before the first excerpt, and an adopted flood takes a second to be seen | A new judge adopts nothing for 450 ms |
| A forgery of 1 s by 100 routers was never listed, in any layout | The first search for it came too early, and then rested for a second | The search rests no longer than the rise has lasted |

**The 2,000 excerpts.** Our first guess was the state of loss, which lasted a minute after one unanswered question and made repeats five times as frequent. It now follows the share of answers.
But the count of excerpts had three other causes, which we found by printing the risen keys of one collector:

| change | excerpts, 10 s after the keys turned warm |
|---|---|
| none | 1,900 |
| A rise from before the key was warm no longer stops its learning, and a pool no longer fades while its routers are distrusted | 1,100 |
| Two deviations of doubt on each baseline (dropped: most of those baselines were zero) | 900 |
| In place of that, a block's rise must outweigh a lull, as in the rule, and areas that are quiet by chance get a test of their own | 200 |

Among twelve such cells, another collector still kept 700 to 800, and its watermarks lagged by 0.3 to 0.5 s. An excerpt for each router of a busy block is the cost of this design.
On real processes, drills with 150 lone liars still failed for it. [Sending each sample once](forward-once.md) cured that.

**Real processes.** 256 routers, each region spread over all eight collectors, 80 floods, one fresh seed, before the last two rows above: 0.5.0 caught 91.4% and sized 88%, and forwarding 94.0% and 100%. Neither had a wrong verdict.
The medians were 929 and 999 ms. In calm, collectors took 0.43 and 1.48 cores, and servers 0.11 and 0.50.

## Bugs that it removes

- The tables of many liars could fill a victim's page.
- A judge could renew `clear` when it missed a flood's claims but heard others, or missed those of a guard.
- Two large carpets behind lone vantages ended and began again.
- Scattered victims behind lone vantages or in a split cell got a wide name.
