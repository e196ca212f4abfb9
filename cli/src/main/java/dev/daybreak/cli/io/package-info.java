/** What commands read and write: users' files and the terminal. */
@NullMarked
package dev.daybreak.cli.io;

import org.jspecify.annotations.NullMarked;
