package tidewell.modbus.profile;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidewell.common.Default;
import tidewell.common.Names;
import tidewell.common.Numbers;
import tidewell.common.Range;
import tidewell.common.TextFiles;
import tidewell.common.Yaml;
import tidewell.modbus.driver.RegisterType;
import tidewell.modbus.profile.Profile.Quantity;
import tidewell.modbus.profile.Write.Variable;

/** Checks a whole profile before any of it is used. Each complaint names its line. */
final class ProfileReader {
    private static final String TIMER = "timer_s";
    private static final int MAX_ADDRESS = 0xFFFF;
    private static final int MAX_WORDS_A_REQUEST = 120;

    private enum Type {
        INT16,
        UINT16,
        INT32,
        UINT32,
        FLOAT32
    }

    private record Entry(
            Yaml address,
            Type type,
            @Default("holding") Register.Table table,
            @Default("1") @Range(min = 1e-9) double scale,
            @Nullable Yaml exponentAt,
            @Default("false") boolean flash,
            @Default("[]") List<Yaml> sources) {}

    /** Which setpoints a sequence is written for. */
    private enum Use {
        BOTH_WAYS,
        DISCHARGE,
        CHARGE,
        RELEASE
    }

    private final Yaml file;
    private final Profile.Settings settings;
    private final Map<String, Register> registers = new LinkedHashMap<>();
    private final Map<Quantity, List<Profile.Term>> quantities = new EnumMap<>(Quantity.class);

    private ProfileReader(Yaml file) {
        this.file = file;
        settings = file.as(
                Profile.Settings.class,
                "sources",
                "registers",
                "read",
                "requires",
                "steered_if",
                "take",
                "set",
                "discharge",
                "charge",
                "release");
    }

    static Profile read(Yaml file) {
        return new ProfileReader(file).profile();
    }

    private Profile profile() {
        Names.problem(settings.maker()).ifPresent(problem -> {
            throw file.get("maker").error(problem);
        });
        file.get("registers").entries().forEach(this::addRegister);
        file.get("read").entries().forEach(this::addQuantity);
        file.get("read").get("ac_w");
        file.get("read").get("charge_pct");
        if (quantities.containsKey(Quantity.SUN_W) && !quantities.containsKey(Quantity.BATTERY_W)) {
            throw file.get("read")
                    .error("an inverter with sun_w needs battery_w, or the sun counts as delivery. Add it.");
        }
        List<Write> release = sequence("release", Use.RELEASE);
        if (release.isEmpty() && settings.timerSeconds() == null) {
            throw file.error("with neither release nor timer_s, nothing gives the inverter back. Add one.");
        }
        boolean bothWays = file.find("set").isPresent();
        if (bothWays && file.find("charge").or(() -> file.find("discharge")).isPresent()) {
            throw file.get("set").error("give either set, or discharge and charge.");
        }
        return new Profile(
                settings,
                Profile.digestOf(file),
                quantities,
                conditions("requires"),
                conditions("steered_if"),
                sequence("take", Use.BOTH_WAYS),
                bothWays ? setpoint("set", Use.BOTH_WAYS) : setpoint("discharge", Use.DISCHARGE),
                bothWays ? setpoint("set", Use.BOTH_WAYS) : setpoint("charge", Use.CHARGE),
                release);
    }

    private void addRegister(String name, Yaml value) {
        Entry entry = value.as(Entry.class);
        RegisterType type = RegisterType.valueOf(entry.type().name());
        var register = new Register(
                name,
                entry.table(),
                address(entry.address(), type),
                type,
                settings.wordOrder() == Profile.WordOrder.LOW_FIRST,
                entry.scale(),
                entry.exponentAt() == null ? Register.NO_EXPONENT : address(entry.exponentAt(), RegisterType.INT16),
                entry.flash());
        if (register.end() - register.first() > MAX_WORDS_A_REQUEST) {
            throw value.error("its exponent is too far away to be read in the same request. Check both addresses.");
        } else if (register.flash() && settings.flashWritesPerDay() == null) {
            throw value.error("a register in flash needs a budget. Add flash_writes_per_day.");
        }
        for (Register other : registers.values()) {
            if (other.table() == register.table()
                    && other.address() < register.address() + type.registers
                    && register.address() < other.address() + other.type().registers) {
                throw value.error("it overlaps " + other.name() + ". Check both addresses and types.");
            }
        }
        for (Yaml source : entry.sources()) {
            if (file.find("sources").flatMap(all -> all.find(source.text())).isEmpty()) {
                throw source.error(TextFiles.quote(source.text()) + " is not under sources. Add it there.");
            }
        }
        registers.put(name, register);
    }

    private static int address(Yaml value, RegisterType type) {
        double address = number(value);
        if (address != Math.rint(address) || address < 0 || address + type.registers - 1 > MAX_ADDRESS) {
            throw value.error("an address is a whole number from 0 to " + MAX_ADDRESS + ". Give it as it is sent.");
        }
        return (int) address;
    }

    private static double number(Yaml value) {
        return value.text().matches("0[xX]\\p{XDigit}{1,8}")
                ? (double) Long.decode(value.text())
                : value.number(Integer.MIN_VALUE, 0xFFFF_FFFFL);
    }

    private Register named(String name, Yaml place) {
        Register register = registers.get(name);
        if (register == null) {
            throw place.error(TextFiles.quote(name) + " is not under registers. Correct the name, or add it there.");
        }
        return register;
    }

    private void addQuantity(String name, Yaml sum) {
        Quantity quantity = choice(Quantity.values(), name)
                .orElseThrow(() -> sum.error("unknown key. The keys here are: " + words(Quantity.values()) + "."));
        if (sum.items().isEmpty()) {
            throw sum.error("it names no register. Name one.");
        }
        quantities.put(
                quantity,
                sum.items().stream()
                        .map(term -> new Profile.Term(named(unsigned(term), term), sign(term)))
                        .toList());
    }

    private static int sign(Yaml term) {
        return term.text().startsWith("-") ? -1 : 1;
    }

    private static String unsigned(Yaml term) {
        return term.text().substring(sign(term) < 0 ? 1 : 0);
    }

    private static <T extends Enum<T>> Optional<T> choice(T[] all, String word) {
        return Stream.of(all).filter(each -> word(each).equals(word)).findAny();
    }

    private static String words(Enum<?>[] all) {
        return Stream.of(all).map(ProfileReader::word).collect(joining(", "));
    }

    private static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private Map<Register, List<Double>> conditions(String key) {
        var conditions = new LinkedHashMap<Register, List<Double>>();
        file.find(key)
                .ifPresent(all -> all.entries()
                        .forEach((name, values) -> conditions.put(
                                named(name, values),
                                values.items().stream()
                                        .map(ProfileReader::number)
                                        .toList())));
        return conditions;
    }

    private List<Write> setpoint(String key, Use use) {
        Yaml steps = file.get(key);
        List<Write> writes = sequence(key, use);
        if (writes.stream().flatMap(write -> write.parts().stream()).noneMatch(Write.Part::isSetpoint)) {
            throw steps.error("it writes neither power_w nor grid_w, so it sets no power. Add one.");
        }
        return writes;
    }

    private List<Write> sequence(String key, Use use) {
        return file.find(key).stream()
                .flatMap(steps -> steps.items().stream())
                .map(step -> write(step, use))
                .toList();
    }

    private Write write(Yaml step, Use use) {
        var parts = new ArrayList<Write.Part>();
        step.entries().forEach((name, value) -> {
            Register register = named(name, value);
            if (register.table() == Register.Table.INPUT || register.exponentAddress() != Register.NO_EXPONENT) {
                throw value.error("an input register, or one with exponent_at, can only be read. Check the name.");
            } else if (!parts.isEmpty() && parts.getLast().register().end() != register.address()) {
                throw value.error(
                        "one request takes only neighbouring registers, in order. Give this a step of its own.");
            }
            parts.add(part(register, value, use));
        });
        if (parts.isEmpty()
                || parts.getLast().register().end()
                                - parts.getFirst().register().address()
                        > MAX_WORDS_A_REQUEST) {
            throw step.error("a step writes from 1 to " + MAX_WORDS_A_REQUEST + " registers. Change it.");
        }
        return new Write(parts);
    }

    private Write.Part part(Register register, Yaml value, Use use) {
        if (value.text().equals(TIMER)) {
            Integer seconds = settings.timerSeconds();
            if (seconds == null) {
                throw value.error("the profile has no timer_s. Add it.");
            }
            return constant(register, seconds, value);
        } else if (!unsigned(value).matches("\\p{Alpha}.*")) {
            return constant(register, number(value), value);
        }
        Variable variable = choice(Variable.values(), unsigned(value))
                .orElseThrow(() -> value.error("%s is no number, and none of these: %s, %s."
                        .formatted(TextFiles.quote(value.text()), words(Variable.values()), TIMER)));
        var part = new Write.Part(register, sign(value), variable, false);
        if (part.isSetpoint() && use == Use.RELEASE) {
            throw value.error("a release has no setpoint. Write a number.");
        } else if (variable == Variable.AS_FOUND) {
            if (use != Use.RELEASE || sign(value) < 0) {
                throw value.error("as_found is what a release puts back, with no minus. Write a number.");
            }
        } else if (variable != Variable.POWER_W && !quantities.containsKey(Quantity.valueOf(variable.name()))) {
            throw value.error("read has no " + word(variable) + ". Add it there.");
        } else if (variable == Variable.GRID_W && settings.setpoint() != Profile.Controlled.AC) {
            throw value.error("a setpoint for the grid holds the AC power. Write setpoint: ac.");
        }
        List<Integer> signs = switch (variable) {
            case POWER_W -> use == Use.BOTH_WAYS ? List.of(1, -1) : List.of(use == Use.CHARGE ? -1 : 1);
            case GRID_W, OWN_GRID_W -> List.of(1, -1);
            case AS_FOUND -> List.of();
            case MAX_CHARGE_W, MAX_DISCHARGE_W -> List.of(1);
        };
        if (!signs.stream().allMatch(sign -> register.holds(sign * part.factor() * register.scale()))) {
            throw value.error(
                    "this can be negative, and the register has no sign. A charge is negative, so its size is -power_w.");
        }
        return part;
    }

    private static Write.Part constant(Register register, double number, Yaml place) {
        if (!register.holds(number)) {
            throw place.error(Numbers.plain(number) + " does not fit the register's type and scale. Check all three.");
        }
        return new Write.Part(register, number, null, place.text().equals(TIMER));
    }
}
