package dev.daybreak.engine.spark;

import dev.daybreak.engine.memory.Effort;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathExpression;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Document;

/**
 * A path whose evaluation can be stopped. The JDK calls out only to ask for a variable, so each
 * step gets another before it, which asks for one and keeps every node.
 */
final class StoppableXmlPath {
  private static final String ASKING = "self::node()[\\$go]/";
  private static final Pattern STEP =
      Pattern.compile(
          "(?<text>'[^']*+'|\"[^\"]*+\")|(?<=/)\\s*+(?![\\w-]++\\s*+::)[\\p{L}_*@.]|(?<![\\w-])[a-z][a-z-]*+\\s*+::");

  /** What can come back to the same nodes for each of many others. */
  private static final Pattern REVISITING = Pattern.compile("//|::|\\.\\.|(?<=[^\\w\\])*])/");

  private static final double MAX_UNCHECKED_STEPS = 1 << 28;

  private final XPathExpression path;
  private @Nullable RuntimeException stopped;

  /**
   * The path has already compiled within the JDK's limits, which the added steps must not use up.
   */
  StoppableXmlPath(String text, XPathFactory factory) throws XPathExpressionException {
    factory.setProperty("jdk.xml.xpathExprOpLimit", "0");
    factory.setProperty("jdk.xml.xpathExprGrpLimit", "0");
    XPath paths = factory.newXPath();
    paths.setXPathVariableResolver(this::goOn);
    path =
        paths.compile(
            STEP.matcher(text)
                .replaceAll(step -> step.group("text") == null ? ASKING + "$0" : "$0"));
  }

  /** A shorter document is soon searched, whatever it holds. */
  static double neededAboveChars(String path) {
    return Math.pow(MAX_UNCHECKED_STEPS, 1.0 / (1 + REVISITING.matcher(path).results().count()));
  }

  /**
   * One step can still take time by the square of the document, as to compare two sets of nodes.
   */
  static boolean hasLongSteps(String xml) {
    return Math.pow(xml.length(), 2) > MAX_UNCHECKED_STEPS;
  }

  Object evaluate(Document document, QName type) throws XPathExpressionException {
    try {
      return path.evaluate(document, type);
    } catch (XPathExpressionException | RuntimeException e) {
      if (stopped != null) {
        throw stopped;
      }
      throw e;
    }
  }

  private @Nullable Object goOn(QName variable) {
    try {
      Effort.check();
      return variable.getLocalPart().equals("go") ? true : null;
    } catch (RuntimeException e) {
      stopped = e;
      throw e;
    }
  }
}
