package dev.daybreak.storage.store;

import static dev.daybreak.storage.store.LocalCompletion.Outcome.PUBLISHED;
import static dev.daybreak.storage.store.LocalCompletion.Outcome.UNPUBLISHED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process dies, or is paused, inside its call to publish a local file. */
class LocalCompletionTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void theNextTryKnowsWhetherItPublishedThoughTheFileIsGone(boolean replacing, boolean blocked)
      throws IOException {
    for (int round = 0; round < 50; round++) {
      Path upload = Files.createDirectory(folder.resolve("upload" + round));
      Path target = folder.resolve("out");
      Condition condition =
          replacing
              ? new Condition.IfMatch(LocalFiles.etagOf(Files.writeString(target, "old")))
              : Condition.IF_ABSENT;
      var first = new LocalCompletion(upload, condition);
      Files.writeString(first.file(), "new");
      if (blocked) {
        Files.writeString(target, "another writer's");
        assertThatThrownBy(() -> first.publish(target)).isInstanceOf(StoreException.class);
      } else {
        first.publish(target);
      }
      Files.delete(target);
      assertThat(new LocalCompletion(upload, condition).stopOthers(target))
          .isEqualTo(blocked ? UNPUBLISHED : PUBLISHED);
      assertThat(new LocalCompletion(upload, condition).stopOthers(target))
          .isEqualTo(blocked ? UNPUBLISHED : PUBLISHED);
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theSameHoldsWhereOnlyALinkCanRefuseATakenName(boolean blocked) throws IOException {
    Path target = folder.resolve("out");
    var first = new LocalCompletion(folder, Condition.IF_ABSENT);
    Files.writeString(first.file(), "new");
    if (blocked) {
      Files.writeString(target, "another writer's");
      assertThatThrownBy(() -> first.publish(target, (_, _) -> false))
          .isInstanceOf(StoreException.class);
    } else {
      first.publish(target, (_, _) -> false);
    }
    assertThat(target).hasContent(blocked ? "another writer's" : "new");
    Files.delete(target);
    assertThat(new LocalCompletion(folder, Condition.IF_ABSENT).stopOthers(target))
        .isEqualTo(blocked ? UNPUBLISHED : PUBLISHED);
  }

  @Test
  void aFileThatSomeoneDeletesJustBeforeItsRenameIsNotTakenForPublished() throws IOException {
    Path target = folder.resolve("out");
    var first = new LocalCompletion(folder, Condition.IF_ABSENT);
    Files.writeString(first.file(), "new");
    LocalCompletion.Renamer afterACleaner =
        (from, to) -> {
          Files.delete(from);
          return LocalCompletion.Renamer.REAL.renameIfFree(from, to);
        };
    assertThatThrownBy(() -> first.publish(target, afterACleaner))
        .isInstanceOf(StoreException.class);
    assertThat(new LocalCompletion(folder, Condition.IF_ABSENT).stopOthers(target))
        .isEqualTo(LocalCompletion.Outcome.UNKNOWN);
  }

  @Test
  void aTryThatWasStoppedPublishesNothing() throws IOException {
    var paused = new LocalCompletion(folder, Condition.IF_ABSENT);
    Files.writeString(paused.file(), "new");
    assertThat(new LocalCompletion(folder, Condition.IF_ABSENT).stopOthers(folder.resolve("out")))
        .isEqualTo(UNPUBLISHED);
    assertThatThrownBy(() -> paused.publish(folder.resolve("out"))).isInstanceOf(IOException.class);
    assertThat(folder.resolve("out")).doesNotExist();
  }

  @Test
  void anEtagIsTheSameOnEveryClientAndThatOfTheFirstReleaseStillMatches(@TempDir Path shared)
      throws IOException {
    Path file = Files.writeString(shared.resolve("out.csv"), "old");
    long inode = (Long) Files.getAttribute(file, "unix:ino");
    assertThat(LocalFiles.etagOf(file)).startsWith(Long.toHexString(inode) + "-3-");

    String old = LocalFiles.oldEtagOf(Files.readAttributes(file, BasicFileAttributes.class));
    assertThat(LocalFiles.hasVersion(file, old)).isTrue();
    Files.writeString(file, "newer");
    assertThat(LocalFiles.hasVersion(file, old)).isFalse();
  }
}
