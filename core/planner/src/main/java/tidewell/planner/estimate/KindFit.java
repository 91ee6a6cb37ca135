package tidewell.planner.estimate;

import static tidewell.planner.tuning.EstimateTuning.DAMPING_PRICE;
import static tidewell.planner.tuning.EstimateTuning.EPISODES;
import static tidewell.planner.tuning.EstimateTuning.EPISODE_WORTH_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.FIT_ROUND_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.GUESSED_DEAD_SECONDS;
import static tidewell.planner.tuning.EstimateTuning.GUESSED_GAIN;
import static tidewell.planner.tuning.EstimateTuning.GUESSED_LOG_LINEAR_SHARE;
import static tidewell.planner.tuning.EstimateTuning.GUESSED_LOG_TAU;
import static tidewell.planner.tuning.EstimateTuning.LEAST_EPISODE_SHARE;
import static tidewell.planner.tuning.EstimateTuning.MOST_UNFITTED_NEWS;
import static tidewell.planner.tuning.EstimateTuning.NEW_READINGS_SHARE;
import static tidewell.planner.tuning.EstimateTuning.PROMPT_EPISODES;
import static tidewell.planner.tuning.EstimateTuning.REST_PRICE;
import static tidewell.planner.tuning.EstimateTuning.RINGING_PRICE;
import static tidewell.planner.tuning.EstimateTuning.ROUNDS_PER_FIT;
import static tidewell.planner.tuning.EstimateTuning.SEARCHED_GROWTH;
import static tidewell.planner.tuning.EstimateTuning.SLOWER_PER_SECOND_LATER;
import static tidewell.planner.tuning.EstimateTuning.TAUGHT_WEIGHT;
import static tidewell.planner.tuning.EstimateTuning.TELLING_COST_SHARE;
import static tidewell.planner.tuning.EstimateTuning.TELLING_FIT_GAIN;
import static tidewell.planner.tuning.EstimateTuning.WIDER_WITH_TAU;
import static tidewell.planner.tuning.EstimateTuning.WORTH_REPLACING;
import static tidewell.planner.tuning.EstimateTuning.YOUNG_FIT_SECONDS;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the response that best explains a few dozen {@link StepEpisode}s of a kind's units. Every guess is tried against the
 * raw readings, so an early mistake leaves no trace, as it would in a filter. The search takes one round at a time, and
 * rests when it has converged and little is new. New readings that the fit explains badly get one round of short
 * strides, and a whole search if that finds something. See journal/decisions/one-row.md.
 */
final class KindFit {
    private static final double MOST_OPEN_SHARE = 0.5;

    /** The directions of the search, which are chosen to be nearly independent. */
    private enum Axis {
        DELAY(0.02, 0.4),
        SETTLING(0.04, 0.5),
        DAMPING(0.02, 0.15),
        REST(0.1, 1),
        RAMP(0.1, 0.5),
        GAIN(0.005, 0.02);

        final double leastStride;
        final double mostStride;

        Axis(double leastStride, double mostStride) {
            this.leastStride = leastStride;
            this.mostStride = mostStride;
        }

        KindShape move(KindShape from, double by) {
            double tau = this == SETTLING
                    ? Math.clamp(
                            from.tauSeconds() * Math.exp(by),
                            KindShape.SHORTEST_TAU_SECONDS,
                            KindShape.LONGEST_TAU_SECONDS)
                    : from.tauSeconds();
            // With another settling time, the unit is still half way at about the same moment.
            double dead = from.deadSeconds() + along(DELAY, by) + 0.6 * (from.tauSeconds() - tau);
            double linearShare = from.linearShare() * Math.exp(along(RAMP, by));
            return new KindShape(
                    Math.clamp(dead, 0, KindShape.LONGEST_DEAD_SECONDS),
                    tau,
                    Math.clamp(linearShare, KindShape.LEAST_LINEAR_SHARE, KindShape.MOST_LINEAR_SHARE),
                    from.gain() + along(GAIN, by),
                    Math.clamp(from.damping() + along(DAMPING, by), Damping.LEAST, Damping.NONE),
                    Math.clamp(from.restSeconds() + along(REST, by), 0, KindShape.LONGEST_DEAD_SECONDS));
        }

        private double along(Axis axis, double by) {
            return this == axis ? by : 0;
        }
    }

    private final List<StepEpisode> episodes = new ArrayList<>();
    private final Map<Axis, Double> strides = new EnumMap<>(Axis.class);
    private KindShape shape;

    // What is believed without the episodes, and how firmly.
    private KindShape guess;
    private double guessWeight = 1;
    private double ringingPrice;

    private int readings;

    // How many readings it had when new ones were last weighed, at its last round, and at its last whole search.
    private int weighedReadings;
    private int fittedReadings;
    private int searchedReadings;

    private double fittedCost;
    private double firstSeconds = Double.POSITIVE_INFINITY;
    private int roundsLeft;
    private boolean searching;
    private double roundSeconds = Double.NEGATIVE_INFINITY;

    /** While all places are taken, a smaller move than this is not worth a look until the time below. */
    private double leastSize;

    private double lookSeconds;

    KindFit(KindShape guess) {
        this.guess = shape = guess;
    }

    /** Another replica has fitted this, from more readings. */
    void taught(KindShape taught) {
        guess = shape = taught;
        guessWeight = TAUGHT_WEIGHT;
        episodes.forEach(StepEpisode::close);
        episodes.clear();
        readings = weighedReadings = fittedReadings = searchedReadings = roundsLeft = 0;
        leastSize = 0;
    }

    /** What it was taught is a measured fit of the same units, from so many readings. That needs no search while it explains theirs. */
    void succeeds(int itsReadings) {
        firstSeconds = Math.min(firstSeconds, 0);
        searchedReadings = itsReadings;
    }

    /** How many readings the fit rests on, or has lately had. */
    int readings() {
        return readings;
    }

    /** Says whether the episode gets a place. */
    boolean admits(StepEpisode next, boolean promptMeter) {
        double nowSeconds = next.beganSeconds();
        ringingPrice = promptMeter ? RINGING_PRICE : 0;
        if (episodes.size() >= (promptMeter ? PROMPT_EPISODES : EPISODES)) {
            int spare = -1;
            int open = 0;
            leastSize = Double.POSITIVE_INFINITY;
            for (int i = 0; i < episodes.size(); i++) {
                double worth = worth(episodes.get(i), nowSeconds);
                if (episodes.get(i).isOpen(nowSeconds)) {
                    open++;
                } else if (worth < leastSize) {
                    leastSize = worth;
                    spare = i;
                }
            }
            // Moves that have only begun show no ringing, and the fit would forget it just when a jump needs it.
            leastSize = open < MOST_OPEN_SHARE * episodes.size() ? leastSize : Double.POSITIVE_INFINITY;
            lookSeconds = nowSeconds + 1;
            if (next.size() <= leastSize) {
                return false;
            }
            episodes.remove(spare);
        }
        return episodes.add(next);
    }

    /** Whether a move of this share of nameplate may get a place. */
    boolean wants(double size, double atSeconds) {
        return size > LEAST_EPISODE_SHARE && (size > leastSize || atSeconds > lookSeconds);
    }

    /** Large moves tell most, and old ones give way so that a change of firmware is followed. */
    private static double worth(StepEpisode episode, double nowSeconds) {
        return WORTH_REPLACING
                * episode.size()
                * Decay.after((nowSeconds - episode.beganSeconds()) / EPISODE_WORTH_SECONDS);
    }

    /** An episode has a new reading. */
    void read() {
        readings = Math.min(readings + 1, Integer.MAX_VALUE - 1);
    }

    /** Takes a round of the search if one is due, and says whether that changed the shape. */
    boolean improve(Trajectory scratch, double nowSeconds) {
        if (readings - weighedReadings > newsworthyReadings()) {
            weighedReadings = readings;
            firstSeconds = Math.min(firstSeconds, nowSeconds);
            if (nowSeconds < firstSeconds + YOUNG_FIT_SECONDS || readings > SEARCHED_GROWTH * searchedReadings) {
                searchAnew();
            } else if (roundsLeft == 0 && mayBeWrong(scratch)) {
                roundsLeft = 1;
            }
        }
        if (roundsLeft == 0 || nowSeconds < roundSeconds + FIT_ROUND_SECONDS) {
            return false;
        }
        roundsLeft--;
        roundSeconds = nowSeconds;
        KindShape before = shape;
        double costBefore = cost(shape, Double.POSITIVE_INFINITY, scratch);
        double cost = costBefore;
        for (Axis axis : Axis.values()) {
            cost = search(axis, cost, scratch);
        }
        if (!searching && costBefore - cost > TELLING_FIT_GAIN) {
            searchAnew();
        }
        searching &= roundsLeft > 0;
        fittedReadings = readings;
        fittedCost = cost;
        return !shape.equals(before);
    }

    private double newsworthyReadings() {
        return Math.min(NEW_READINGS_SHARE * weighedReadings, episodes.size());
    }

    /** A round can win back only what the new readings have added to the cost. But those that gave way may hide that. */
    private boolean mayBeWrong(Trajectory scratch) {
        return readings - fittedReadings > MOST_UNFITTED_NEWS * newsworthyReadings()
                || cost(shape, Double.POSITIVE_INFINITY, scratch)
                        > (1 + TELLING_COST_SHARE) * fittedCost + TELLING_FIT_GAIN;
    }

    private void searchAnew() {
        searchedReadings = readings;
        searching = true;
        roundsLeft = ROUNDS_PER_FIT;
        for (Axis axis : Axis.values()) {
            double stride = strides.getOrDefault(axis, 0.0);
            strides.put(axis, Math.copySign(Math.max(Math.abs(stride), axis.mostStride / 2), stride));
        }
    }

    /** Tries a stride either way. The next is longer after a success, and shorter after a failure. */
    private double search(Axis axis, double cost, Trajectory scratch) {
        double stride = strides.getOrDefault(axis, 0.0);
        for (double by : new double[] {stride, -stride}) {
            KindShape trial = axis.move(shape, by);
            double trialCost = trial.equals(shape) ? cost : cost(trial, cost, scratch);
            if (trialCost < cost) {
                shape = trial;
                strides.put(axis, Math.clamp(1.5 * by, -axis.mostStride, axis.mostStride));
                return trialCost;
            }
        }
        strides.put(axis, Math.copySign(Math.max(axis.leastStride, Math.abs(stride) / 2.5), stride));
        return cost;
    }

    /** Twice the negative log of the posterior, or as much of it as reaches a bound. */
    private double cost(KindShape trial, double bound, Trajectory scratch) {
        double laterSeconds = trial.deadSeconds() - guess.deadSeconds();
        double slower = Math.log(trial.tauSeconds() / guess.tauSeconds());
        double wider = Math.log(trial.linearShare() / guess.linearShare());
        double cost = guessWeight
                * (square(laterSeconds / GUESSED_DEAD_SECONDS)
                        + square((slower - SLOWER_PER_SECOND_LATER * Math.min(laterSeconds, 1.5)) / GUESSED_LOG_TAU)
                        + square((wider - WIDER_WITH_TAU * slower) / GUESSED_LOG_LINEAR_SHARE)
                        + square((trial.gain() - guess.gain()) / GUESSED_GAIN)
                        + DAMPING_PRICE * Math.abs(trial.damping() - guess.damping())
                        + (Damping.rings(trial.damping()) == Damping.rings(guess.damping()) ? 0 : ringingPrice)
                        + REST_PRICE * Math.abs(trial.restSeconds() - guess.restSeconds()));
        for (int i = 0; i < episodes.size() && cost < bound; i++) {
            cost += episodes.get(i).cost(trial, shape, scratch);
        }
        return cost;
    }

    private static double square(double value) {
        return value * value;
    }

    KindShape shape() {
        return shape;
    }
}
