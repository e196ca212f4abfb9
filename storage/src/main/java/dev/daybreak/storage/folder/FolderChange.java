package dev.daybreak.storage.folder;

import java.util.List;
import java.util.Map;

/**
 * What a job's commit does to a folder. Paths start below that.
 *
 * @param added the new files
 * @param marks the number in those of its two marks
 * @param replaced the ETag of each file that goes
 * @param conditional whether the store honours the condition of a delete
 * @param marked whether the folder had a {@code _SUCCESS}
 */
public record FolderChange(
    List<WaitingFile> added,
    long marks,
    Map<String, String> replaced,
    boolean conditional,
    boolean marked) {}
