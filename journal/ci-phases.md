# CI in three phases

## Problem

`.ci/run` took 25 to 26 minutes on 32 cores. Its twelve stages ran in series, and no control of a scenario ever ran.

Each stage of f16bded, once, on 32 virtual Xeon cores. Other work loaded the machine during the last stage.

| Stage | Elapsed, s | Processor, s |
|---|---|---|
| Packages under the race detector, with their builds | 141 | 1,145 |
| End-to-end tests; apt tests; disk faults | 74; 42; 45 | 983; 398; 229 |
| Fault schedules with race-checked daemons | 206 | 930 |
| Fault schedules with limits | 200 | 480 |
| Five small stages | 142 | 103 |
| 708 scenario cases, of which 16 ran alone for 128 s | 448 | 3,393 |

That is 1,300 s for 7,700 processor seconds: 18% of the machine. The roofline is 240 s. Most tests wait for timeouts.

## Options

| Option | Verdict |
|---|---|
| Everything at once | Not tried. Earlier runs beside other load failed by starvation, and prefetch rebuilds run only on idle processors. |
| Three disjoint processor sets, one for the time limits | Not built. The disk stays shared, so a time limit would depend on the other sets' syncs, and a schedule would get fewer processors than its limits assume. |
| **Chosen:** builds; then the time limits, concurrently on a mostly idle machine; then the Go tests and the scenarios on one half of the processors each | The limits need about 5 cores in all, so they do not disturb each other. The halves keep the race detector's bursts from the scenarios. |

| Change | Gain by itself |
|---|---|
| Time limits side by side, and four schedules at once instead of three | 420 s to 140 s |
| Go tests beside the scenarios | The scenarios' 448 s disappear; the Go tests take longer on 16 cores |
| The state test of three releases in one stage | 34 s |

The first run, beside other work at a load of up to 73, took 854 s for the tests. Its one starvation failure was a prefetch whose
rebuild had idle priority; that script now needs an idle host.

On an idle machine with the tools installed, `.ci/run` then took 801 s, with 898 scenario cases instead of 710. The Go half ends last,
after 573 s; its fault schedules take 188 s of that and mostly wait, so they are the next to overlap.

## One runner

A Go test and a shell script each had rules for variants and expected failures. `e2e/scenarios/run` replaces both. It starts
scripts marked `slow` first, and adds the controls of an eighth of the scripts. The tree's hash selects them: a fixed seed would never
run the others, and a random one could fail a commit that has just passed.
