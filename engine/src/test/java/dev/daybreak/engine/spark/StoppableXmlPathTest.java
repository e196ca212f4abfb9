package dev.daybreak.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Interrupts;
import java.io.StringReader;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

class StoppableXmlPathTest {
  private static final String XML =
      "<a k='0'><a k='1'>x<b k='2'><a/>y</b><b k='1'/></a><b k='3'><a k='2'><b/></a>z</b><a/></a>";
  private static final List<String> STEPS =
      List.of(
          "a",
          "b",
          "*",
          "text()",
          "following::a",
          "preceding :: b",
          "ancestor::*",
          "descendant::b",
          "following-sibling::*",
          "preceding-sibling::*",
          "parent::*");
  private static final List<String> TESTS =
      List.of("", "", "", "[1]", "[2]", "[last()]", "[@k > 1]", "[@k != '/a']");

  @Test
  void itFindsWhatThePathItselfFinds() throws Exception {
    Document document = parse(XML);
    var random = new Random(1);
    for (int round = 0; round < 3000; round++) {
      String path = "//" + anyPath(random) + (random.nextInt(4) == 0 ? "/@k" : "");
      if (path.length() > 100) {
        continue; // The JDK limits its operators.
      }
      assertThat(nodes(stoppable(path).evaluate(document, XPathConstants.NODESET)))
          .as(path)
          .isEqualTo(
              nodes(
                  XPathFactory.newDefaultInstance()
                      .newXPath()
                      .evaluate(path, document, XPathConstants.NODESET)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"//a[//a[//b]]", "/r/a/following::a/following::b", "r/a[../a[../b]]"})
  void eachStepCanBeStopped(String text) throws Exception {
    Document document = parse("<r>" + "<a/>".repeat(100) + "</r>");
    StoppableXmlPath path = stoppable(text);
    var checks = new AtomicInteger();
    Runnable check =
        () -> {
          if (checks.incrementAndGet() > 4000) {
            throw new CancellationException();
          }
        };
    assertThatThrownBy(
            () ->
                Interrupts.allow(
                    check,
                    () -> {
                      try {
                        return path.evaluate(document, XPathConstants.NODESET);
                      } catch (XPathExpressionException e) {
                        throw new AssertionError(e);
                      }
                    }))
        .isInstanceOf(CancellationException.class);
  }

  private static String anyPath(Random random) {
    return STEPS.get(random.nextInt(STEPS.size()))
        + (random.nextInt(6) == 0
            ? "[" + anyPath(random) + "]"
            : TESTS.get(random.nextInt(TESTS.size())))
        + (random.nextBoolean() ? "" : (random.nextInt(4) == 0 ? "//" : "/") + anyPath(random));
  }

  private static StoppableXmlPath stoppable(String path) throws XPathExpressionException {
    return new StoppableXmlPath(path, XPathFactory.newDefaultInstance());
  }

  private static List<?> nodes(Object found) {
    var nodes = (NodeList) found;
    return IntStream.range(0, nodes.getLength()).mapToObj(nodes::item).toList();
  }

  private static Document parse(String xml) throws Exception {
    return DocumentBuilderFactory.newDefaultInstance()
        .newDocumentBuilder()
        .parse(new InputSource(new StringReader(xml)));
  }
}
