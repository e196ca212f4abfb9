package dev.daybreak.engine.expr;

import static dev.daybreak.engine.text.Civil.MICROS_PER_DAY;
import static dev.daybreak.engine.text.Civil.MICROS_PER_HOUR;
import static dev.daybreak.engine.text.Civil.MICROS_PER_MINUTE;
import static dev.daybreak.engine.text.Civil.MICROS_PER_SECOND;

import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.DatePart;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.Type.Kind;

/** The fields of dates and times, and arithmetic in calendar units. */
final class DateFunctions {
  private DateFunctions() {}

  static Kernel kernel(Call call) {
    return switch (call.function()) {
      case DATE_PART -> part(partOf(call), call.args().get(1).type());
      case DATE_TRUNC -> truncate(call, partOf(call));
      case DATE_DIFF -> boundariesCrossed(call, partOf(call));
      case DATE_SUB -> wholeParts(call, partOf(call));
      case ADD_MONTHS ->
          new RowWise(
              call,
              call.type().equals(Type.DATE)
                  ? (row, out) -> out.set(addMonths(row.number(0), row.number(1)))
                  : (row, out) -> out.set(addMonthsToTimestamp(row.number(0), row.number(1))));
      case LAST_DAY -> new LongResult().unary(DateFunctions::lastDay);
      case MAKE_DATE -> new RowWise(call, DateFunctions::makeDate);
      default -> new RowWise(call, DateFunctions::makeTime);
    };
  }

  private static DatePart partOf(Call call) {
    return DatePart.named(Constants.textArgument(call, 0));
  }

  private static Kernel part(DatePart part, Type type) {
    boolean hasDays = !type.equals(Type.TIME_INTERVAL);
    Kind kind = type.kind();
    LongResult result = new LongResult();
    if (part == DatePart.EPOCH) {
      return result.unary(
          kind == Kind.DATE
              ? days -> Reals.bits((double) days * 86_400)
              : micros -> Reals.bits((double) micros / 1e6));
    }
    if (months(part) == 0 && micros(part) < MICROS_PER_DAY) {
      return result.unary(
          switch (kind) {
            case DATE -> _ -> 0;
            case TIMESTAMP -> micros -> timeField(part, Civil.timeOf(micros));
            case INTERVAL -> micros -> timeField(part, hasDays ? micros % MICROS_PER_DAY : micros);
            default -> micros -> timeField(part, micros);
          });
    }
    if (kind == Kind.DATE
        && (part == DatePart.YEAR || part == DatePart.MONTH || part == DatePart.DAY)) {
      return (args, rows) -> {
        plainField(part, LongResult.longs(args[1]), result.values(rows), rows);
        return result.finish(args, rows);
      };
    }
    return result.unary(
        switch (kind) {
          case DATE -> days -> dateField(part, days);
          case TIMESTAMP -> micros -> dateField(part, Civil.dateOf(micros));
          default -> micros -> part == DatePart.DAY && hasDays ? micros / MICROS_PER_DAY : 0;
        });
  }

  private static void plainField(DatePart part, long[] days, long[] out, int rows) {
    for (int row = 0; row < rows; row++) {
      long fields = Civil.fields(days[row]);
      out[row] =
          part == DatePart.YEAR
              ? Civil.year(fields)
              : part == DatePart.MONTH ? Civil.month(fields) : Civil.day(fields);
    }
  }

  private static long timeField(DatePart part, long micros) {
    return switch (part) {
      case HOUR -> micros / MICROS_PER_HOUR;
      case MINUTE -> micros / MICROS_PER_MINUTE % 60;
      case SECOND -> micros / MICROS_PER_SECOND % 60;
      case MILLISECOND -> micros % MICROS_PER_MINUTE / 1000;
      default -> micros % MICROS_PER_MINUTE;
    };
  }

  private static long dateField(DatePart part, long days) {
    return switch (part) {
      case MILLENNIUM -> ordinal(year(days), 1000);
      case CENTURY -> ordinal(year(days), 100);
      case DECADE -> year(days) / 10;
      case YEAR -> year(days);
      case QUARTER -> (Civil.month(Civil.fields(days)) + 2) / 3;
      case MONTH -> Civil.month(Civil.fields(days));
      case WEEK -> Civil.isoWeek(days);
      case DOW -> Civil.dayOfWeek(days) % 7;
      case ISODOW -> Civil.dayOfWeek(days);
      case DOY -> Civil.dayOfYear(days);
      case ISOYEAR -> Civil.isoYear(days);
      case YEARWEEK -> {
        long year = Civil.isoYear(days);
        yield year * 100 + (year > 0 ? Civil.isoWeek(days) : -Civil.isoWeek(days));
      }
      default -> Civil.day(Civil.fields(days));
    };
  }

  private static long year(long days) {
    return Civil.year(Civil.fields(days));
  }

  /** The first century is the years 1 to 100, and none is numbered 0. */
  private static long ordinal(long year, int span) {
    return year > 0 ? (year - 1) / span + 1 : year / span - 1;
  }

  /** A part's length in months, or 0 if it has a fixed length. */
  private static int months(DatePart part) {
    return switch (part) {
      case MILLENNIUM -> 12_000;
      case CENTURY -> 1200;
      case DECADE -> 120;
      case YEAR, ISOYEAR -> 12;
      case QUARTER -> 3;
      case MONTH -> 1;
      default -> 0;
    };
  }

  /** The length of a part that is not counted in months. */
  private static long micros(DatePart part) {
    return switch (part) {
      case WEEK, YEARWEEK -> 7 * MICROS_PER_DAY;
      case HOUR -> MICROS_PER_HOUR;
      case MINUTE -> MICROS_PER_MINUTE;
      case SECOND, EPOCH -> MICROS_PER_SECOND;
      case MILLISECOND -> 1000;
      case MICROSECOND -> 1;
      default -> MICROS_PER_DAY;
    };
  }

  private static Kernel truncate(Call call, DatePart part) {
    boolean fromDate = call.args().get(1).type().equals(Type.DATE);
    boolean toDate = call.type().equals(Type.DATE);
    long unit = Math.min(micros(part), MICROS_PER_DAY);
    return new RowWise(
        call,
        (row, out) -> {
          long value = row.number(1);
          long days = firstDay(part, fromDate ? value : Civil.dateOf(value));
          long time = fromDate || unit == MICROS_PER_DAY ? 0 : Civil.timeOf(value) / unit * unit;
          out.set(toDate ? days : timestamp(days, time));
        });
  }

  private static long firstDay(DatePart part, long days) {
    return switch (part) {
      case MILLENNIUM, CENTURY, DECADE, YEAR -> {
        int span = months(part) / 12;
        yield Civil.days(year(days) / span * span, 1, 1);
      }
      case QUARTER -> {
        long fields = Civil.fields(days);
        yield Civil.days(Civil.year(fields), (Civil.month(fields) - 1) / 3 * 3 + 1, 1);
      }
      case MONTH -> days + 1 - Civil.day(Civil.fields(days));
      case WEEK, YEARWEEK -> days + 1 - Civil.dayOfWeek(days);
      case ISOYEAR -> days + 1 - Civil.dayOfWeek(days) - 7L * (Civil.isoWeek(days) - 1);
      default -> days;
    };
  }

  private static Kernel boundariesCrossed(Call call, DatePart part) {
    boolean dates = call.args().get(1).type().equals(Type.DATE);
    long unit = micros(part);
    long perDay = MICROS_PER_DAY / unit;
    if (unit < MICROS_PER_DAY) {
      return new RowWise(
          call,
          (row, out) -> {
            long start = row.number(1);
            long end = row.number(2);
            out.set(
                dates
                    ? Math.multiplyExact(end - start, perDay)
                    : Math.subtractExact(Math.floorDiv(end, unit), Math.floorDiv(start, unit)));
          });
    }
    LongResult result = new LongResult();
    return (args, rows) -> {
      long[] starts = LongResult.longs(args[1]);
      long[] ends = LongResult.longs(args[2]);
      long[] out = result.values(rows);
      for (int row = 0; row < rows; row++) {
        out[row] =
            dates
                ? dateDifference(part, starts[row], ends[row])
                : dateDifference(part, Civil.dateOf(starts[row]), Civil.dateOf(ends[row]));
      }
      return result.finish(args, rows);
    };
  }

  private static long dateDifference(DatePart part, long start, long end) {
    return switch (part) {
      case MILLENNIUM, CENTURY, DECADE, YEAR ->
          year(end) / (months(part) / 12) - year(start) / (months(part) / 12);
      case ISOYEAR -> Civil.isoYear(end) - Civil.isoYear(start);
      case QUARTER -> monthNumber(end) / 3 - monthNumber(start) / 3;
      case MONTH -> monthNumber(end) - monthNumber(start);
      case WEEK, YEARWEEK -> (end - start) / 7;
      default -> end - start;
    };
  }

  private static long monthNumber(long days) {
    long fields = Civil.fields(days);
    return Civil.year(fields) * 12 + Civil.month(fields) - 1;
  }

  private static Kernel wholeParts(Call call, DatePart part) {
    int months = months(part);
    long unit = micros(part);
    return new RowWise(
        call,
        months == 0
            ? (row, out) -> out.set(Math.subtractExact(row.number(2), row.number(1)) / unit)
            : (row, out) -> out.set(wholeMonths(row.number(1), row.number(2)) / months));
  }

  private static long wholeMonths(long start, long end) {
    if (start > end) {
      return -wholeMonths(end, start);
    }
    long months = monthNumber(Civil.dateOf(end)) - monthNumber(Civil.dateOf(start));
    return addMonthsToTimestamp(start, months) > end ? months - 1 : months;
  }

  private static long addMonthsToTimestamp(long micros, long months) {
    return timestamp(addMonths(Civil.dateOf(micros), months), Civil.timeOf(micros));
  }

  private static long addMonths(long days, long months) {
    long number = Math.addExact(monthNumber(days), months);
    long year = Math.floorDiv(number, 12);
    int month = Math.floorMod(number, 12) + 1;
    if (!Civil.isValid(year, month, 1)) {
      throw new ArithmeticException("The year is out of range");
    }
    int day = Math.min(Civil.day(Civil.fields(days)), Civil.daysInMonth(year, month));
    return Civil.days(year, month, day);
  }

  private static long timestamp(long days, long time) {
    return Math.addExact(Math.multiplyExact(days, MICROS_PER_DAY), time);
  }

  private static long lastDay(long days) {
    long fields = Civil.fields(days);
    return days - Civil.day(fields) + Civil.daysInMonth(Civil.year(fields), Civil.month(fields));
  }

  private static void makeDate(Row row, Result out) {
    if (!Civil.isValid(row.number(0), row.number(1), row.number(2))) {
      throw row.invalid("there is no such date.");
    }
    out.set(Civil.days(row.number(0), (int) row.number(1), (int) row.number(2)));
  }

  private static void makeTime(Row row, Result out) {
    long hour = row.number(0);
    long minute = row.number(1);
    double second = row.real(2);
    if (hour < 0 || hour > 23 || minute < 0 || minute > 59 || !(second >= 0 && second <= 60)) {
      throw row.invalid("there is no such time.");
    }
    out.set(hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + Math.round(second * 1e6));
  }
}
