title: PJM regulation test
caveat: Unless the title names a file, the signal is a stand-in and not PJM's own. The score of 75% was not confirmed against PJM's manual. The yellow limit is Tidewell's own, and stricter than the score.
least_score_pct: 75
# The score alone passes power that is 15% short throughout.
tracking: {lag_s: 20, limit_pct: 10}
# A list is a signal: straight lines between values that lie evenly over the phase, from its start to its end.
phases:
  - {name: slow swing, seconds: 600, pct: [0, 50, 100, 100, 50, 0, -50, -100, -100, -50, 0]}
  - {name: quick turns, seconds: 600, pct: [0, 70, -40, 90, -80, 30, -100, 60, -20, 100, -70, 40, -90, 50, -40, 0]}
  - {name: full power, seconds: 600, pct: [0, -100, -100, -100, -100, -100, 0, 100, 100, 100, 100, 100, 0]}
  - {name: small moves, seconds: 600, pct: [0, 30, 10, 45, -15, -40, -10, -50, 20, 35, -25, 15, 0]}
