package dev.daybreak.engine.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * A path of names alone, such as {@code //good/eur/text()} or {@code /decl/@terms}. One walk finds
 * its nodes, where the JDK's engine would first copy the document, which takes five times as long
 * as parsing it.
 */
final class PlainXmlPath {
  private static final String NAME = "[A-Za-z_][\\w.-]*+";
  private static final Pattern PREFIX = Pattern.compile("<[^<>:]*+:");
  private static final Pattern PLAIN =
      Pattern.compile("/{0,2}%1$s(//?%1$s){0,30}(/text\\(\\)|/@%1$s)?".formatted(NAME));

  private final List<String> names = new ArrayList<>();

  /** A bit for each step that may skip levels. */
  private long descends;

  /** What is taken of each element: its text(), an attribute, or if empty the element. */
  private String leaf = "";

  private PlainXmlPath(String path) {
    for (String step : path.replaceFirst("^/", "").split("/", -1)) {
      if (step.isEmpty()) {
        descends |= 1L << names.size();
      } else if (step.startsWith("@") || step.endsWith(")")) {
        leaf = step;
      } else {
        names.add(step);
      }
    }
  }

  static Optional<PlainXmlPath> of(String path) {
    return Optional.of(path).filter(PLAIN.asMatchPredicate()).map(PlainXmlPath::new);
  }

  /** Whether a text has no namespaces, and none of what cuts a run of text into several nodes. */
  static boolean suits(String xml) {
    return !xml.contains("xmlns")
        && !xml.contains("<!")
        && !(xml.contains(":") && PREFIX.matcher(xml).find());
  }

  /** In the document's order. */
  List<Node> find(Node document) {
    List<Node> found = new ArrayList<>();
    walk(document, 1, found);
    return found;
  }

  /** The mask has a bit for each step that a child of this parent may take. */
  private void walk(Node parent, long awaited, List<Node> found) {
    for (Node child = parent.getFirstChild(); child != null; child = child.getNextSibling()) {
      if (!(child instanceof Element element)) {
        if (isComplete(awaited) && leaf.endsWith(")") && child.getNodeType() == Node.TEXT_NODE) {
          found.add(child);
        }
        continue;
      }
      String name = element.getTagName();
      long next = awaited & descends;
      for (int step = 0; step < names.size(); step++) {
        next |= names.get(step).equals(name) ? (awaited & (1L << step)) << 1 : 0;
      }
      Node taken =
          leaf.isEmpty()
              ? element
              : leaf.startsWith("@") ? element.getAttributeNode(leaf.substring(1)) : null;
      if (isComplete(next) && taken != null) {
        found.add(taken);
      }
      walk(element, next, found);
    }
  }

  private boolean isComplete(long awaited) {
    return awaited >>> names.size() != 0;
  }
}
