package dev.daybreak.cli.io;

import dev.daybreak.api.Account;
import dev.daybreak.api.Floor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints what some pieces of work used, waited for and could have taken. */
public final class AccountTable {
  /** A stage, or a night. {@code took} is empty until it has ended. */
  public record Row(String name, Account account, @Nullable Floor floor, String took) {}

  private AccountTable() {}

  public static void print(String heading, List<Row> rows) {
    if (rows.isEmpty()) {
      return;
    }
    Terminal.print("");
    Terminal.printTable(
        List.of(
            heading,
            "CPU",
            "FROM STORE",
            "TO STORE",
            "FROM PEERS",
            "REQUESTS",
            "BLOCKS",
            "TO DISK",
            "FROM DISK",
            "DISK READS"),
        rows,
        row ->
            List.of(
                row.name,
                Words.seconds(row.account.cpuS()),
                Words.bytes(row.account.storeReadBytes()),
                Words.bytes(row.account.storeWrittenBytes()),
                Words.bytes(row.account.peerBytes()),
                Long.toString(row.account.peerRequests()),
                Long.toString(row.account.peerBlocks()),
                Words.bytes(row.account.diskWrittenBytes()),
                Words.bytes(row.account.diskReadBytes()),
                Long.toString(row.account.diskReads())));
    Terminal.print("");
    Terminal.printTable(
        List.of(heading, "INPUT WAIT", "SLOT WAIT", "STORE WAIT", "TOOK", "FLOOR"),
        rows,
        row ->
            List.of(
                row.name,
                Words.seconds(row.account.inputWaitS()),
                Words.seconds(row.account.slotWaitS()),
                Words.seconds(row.account.storeWaitS()),
                row.took,
                row.floor == null
                    ? ""
                    : Words.seconds(row.floor.timeS())
                        + " ("
                        + Words.lowerCase(row.floor.setBy())
                        + ")"));
    if (rows.getLast().floor instanceof Floor floor) {
      Terminal.print(basis(floor));
    }
  }

  private static String basis(Floor floor) {
    return "Floors count one core a slot. Rates in pool.json: link %s, disk %s, store %s."
        .formatted(source(floor.linkS()), source(floor.diskS()), source(floor.storeS()));
  }

  private static String source(@Nullable Double time) {
    return time == null ? "not declared" : "declared";
  }
}
