package tidewell.scenario;

/** Random values that are a function of a seed and a name, and so the same in every process and every run. */
public final class Seeds {
    private Seeds() {}

    public static long derive(long seed, String name) {
        long state = mix(seed);
        for (int i = 0; i < name.length(); i++) {
            state = mix(state ^ name.charAt(i));
        }
        return state;
    }

    /** From 0 up to, but not including, 1. */
    public static double uniform(long seed, String name) {
        return (derive(seed, name) >>> 11) * 0x1p-53;
    }

    /** One step of SplitMix64: each bit of the input affects each bit of the result. */
    public static long mix(long value) {
        long z = value + 0x9e3779b97f4a7c15L;
        z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }
}
