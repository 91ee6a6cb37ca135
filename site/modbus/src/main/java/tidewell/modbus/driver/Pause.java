package tidewell.modbus.driver;

/** Lets time pass, which is virtual in tests. */
public interface Pause {
    void pass(long millis) throws InterruptedException;
}
