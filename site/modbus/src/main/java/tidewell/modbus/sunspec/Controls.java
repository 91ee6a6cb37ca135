package tidewell.modbus.sunspec;

import java.io.IOException;
import java.util.List;

/** The registers by which one generation of SunSpec models steers a battery. Each question is of the last refresh. */
sealed interface Controls permits SetpointControls, WindowControls {
    /** A device that has both generations is steered by the newer. */
    static Controls of(Device device) {
        List<Integer> models = device.models();
        return models.contains(WindowControls.MODEL) && !models.containsAll(SetpointControls.NEEDED)
                ? new WindowControls(device)
                : new SetpointControls(device);
    }

    Device device();

    /** The power at the AC terminals. */
    Point acPower();

    List<Integer> neededModels();

    /** Those that seldom change. One is read with each look at the meter, or else the end of the map. */
    List<Integer> slowModels();

    void refresh() throws IOException;

    /** Fails with what the device lacks. */
    void checkPoints() throws IOException;

    /** Its own control is replaced or limited, by whomever. */
    boolean isEnabled();

    boolean hasSetpoint();

    /** It takes none for now. */
    boolean isTakenBack();

    boolean mayHaveBeenSteered();

    /** After which it gives the battery back to its own control, or 0 if it is not set to. */
    long timerSeconds();

    void setTimer(long seconds) throws IOException;

    void setWatts(double watts) throws IOException;

    void release() throws IOException;
}
