package tidewell.replication.storage;

import com.google.protobuf.ByteString;

/**
 * A stretch of one log's file, as a shared file holds it.
 *
 * @param sound its bytes passed their checksum
 */
record FileExtent(Place place, ByteString bytes, boolean sound) {
    /**
     * @param fileId as in the file's header. Its name will not do, since a folder can be emptied or replaced.
     * @param confirmedBytes how much of the file was known to be durable when this was handed in
     */
    record Place(String log, long fileId, long offset, long confirmedBytes) {}

    long end() {
        return place.offset + bytes.size();
    }
}
