// The SQL of both dialects. The readers in sql.syntax refuse what a dialect lacks.
//
// Invariant: each choice is decided by the next few tokens, so parsing takes linear time. Two
// alternatives must not both start with a parenthesis and an expression. That is why a query that
// starts with a parenthesis, as in ((SELECT 1) UNION SELECT 2), is a value and then a queryRest.
grammar Sql;

// Lexer gives a WORD the type of the keyword that it spells. UNIT is any of DAY, DAYS, HOUR and so on.
tokens {
  ADD, AFTER, ALL, ALTER, ANALYZE, AND, ANTI, ANY, ARRAY, AS, ASC, ASOF, AT, BETWEEN, BOTH, BUCKETS, BY,
  CACHE, CALL, CASCADE, CASE, CAST, CATALOG, CATALOGS, CHANGE, CLEAR, CLUSTER, CLUSTERED, COLUMN, COLUMNS,
  COMMENT, CONTAINS, CREATE, CROSS, CUBE, CURRENT, DATA, DATABASE, DATABASES, DBPROPERTIES, DECLARE, DEFAULT,
  DELETE, DELIMITED, DESC, DESCRIBE, DETERMINISTIC, DIRECTORY, DISTINCT, DISTRIBUTE, DIV, DROP, ELSE, END,
  ESCAPE, EVOLUTION, EXCEPT, EXCLUDE, EXISTS, EXPLAIN, EXTENDED, EXTERNAL, EXTRACT, FALSE, FETCH, FIELD,
  FILTER, FIRST, FOLLOWING, FOR, FORMAT, FORMATTED, FROM, FULL, FUNCTION, FUNCTIONS, GLOBAL, GROUP, GROUPING,
  HAVING, IDENTIFIER, IF, IGNORE, ILIKE, IN, INCLUDE, INNER, INPUTFORMAT, INSERT, INTERSECT, INTERVAL, INTO,
  IS, ISNULL, JOIN, LAMBDA, LANGUAGE, LAST, LATERAL, LAZY, LEADING, LEFT, LIKE, LIMIT, LOCAL, LOCATION, MAP,
  MATCHED, MATERIALIZED, MERGE, MINUS, MSCK, NAME, NAMESPACE, NAMESPACES, NATURAL, NEXT, NOT, NOTNULL, NULL,
  NULLS, OF, OFFSET, ON, ONLY, OPTIONS, OR, ORDER, ORDERED, OUTER, OUTPUTFORMAT, OVER, OVERWRITE, PARTITION,
  PARTITIONED, PARTITIONS, PIVOT, PLACING, POSITION, POSITIONAL, PRECEDING, PRECISION, PROPERTIES, PURGE,
  QUALIFY, QUERY, RANGE, READS, RECOVER, RECURSIVE, REFRESH, REGEXP, RENAME, REPAIR, REPLACE, RESET, RESPECT,
  RESTRICT, RETAIN, RETURN, RETURNS, RIGHT, RLIKE, ROLLUP, ROW, ROWS, SCHEMA, SCHEMAS, SELECT, SEMI, SERDE,
  SERDEPROPERTIES, SET, SETS, SHOW, SIMILAR, SOME, SORT, SORTED, SOURCE, SQL, STORED, STRUCT, SYMMETRIC,
  TABLE, TABLES, TABLESAMPLE, TAG, TARGET, TBLPROPERTIES, TEMP, TEMPORARY, THEN, TIME, TO, TRAILING, TRUE,
  TRUNCATE, TRY_CAST, TYPE, UNBOUNDED, UNCACHE, UNION, UNIT, UNKNOWN, UNPIVOT, UNSET, UPDATE, USE, USING,
  VALUES, VAR, VARIABLE, VARYING, VIEW, VIEWS, WHEN, WHERE, WINDOW, WITH, WITHIN, WITHOUT, WRITE, ZONE
}

@lexer::members {
public boolean spark;
}

script : statement? (';' statement?)* EOF ;
execute : WORD WORD expr (INTO name (',' name)*)? (USING ('(' items ')' | items))? EOF ;
wholePath : path EOF ;
wholeType : type EOF ;
wholeItem : item EOF ;
wholeFields : fields EOF ;
wholeParameter : (parameterItem (',' parameterItem)*)? EOF ;
parameterItem : '-'? literal | word (STRING | ('.' anyName)*) ;

// Statements

statement
  : with? (queryTerm queryRest | change)
  | command
  ;
change
  : insert query
  | UPDATE target tableAlias? SET assignments (FROM relation joinStep*)? where?
  | DELETE FROM target tableAlias? (USING relation joinStep*)? where?
  | MERGE (WITH SCHEMA EVOLUTION)? INTO target tableAlias? USING relation ON expr mergeRule+
  ;
insert
  : INSERT OVERWRITE LOCAL? DIRECTORY string? tableOption*
  | INSERT (INTO | OVERWRITE) TABLE? target partition? ifNotExists? (names | BY NAME)? (REPLACE where)?
  ;
mergeRule
  : WHEN NOT? MATCHED (BY (SOURCE | TARGET))? (AND expr)? THEN
    (DELETE | UPDATE SET ('*' | assignments) | INSERT ('*' | paths VALUES row | VALUES row))
  ;
assignments : path '=' expr (',' path '=' expr)* ;
command
  : (CREATE (OR REPLACE)? | REPLACE) (TEMP | TEMPORARY | EXTERNAL)? TABLE ifNotExists? target
    (LIKE path | '(' columnDefinitions ')')? tableOption* (AS? query)?                    # createTable
  | CREATE (OR REPLACE)? GLOBAL? (TEMP | TEMPORARY)? VIEW ifNotExists? target
    ('(' viewColumn (',' viewColumn)* ')')? tableOption* (AS query)?                      # createView
  | CREATE (OR REPLACE)? (TEMP | TEMPORARY)? FUNCTION ifNotExists? path
    ( AS string (USING word string (',' word string)*)?
    | '(' parameters=columnDefinitions? ')' (RETURNS (TABLE ('(' columns=columnDefinitions ')')? | type))?
      functionOption* RETURN (bareQuery | expr))                                          # createFunction
  | CREATE schema ifNotExists? target tableOption*                                        # createSchema
  | ALTER (TABLE | VIEW | schema) target partition? alteration                            # alter
  | DROP (TEMP | TEMPORARY)? (TABLE | VIEW | FUNCTION | VARIABLE | schema) (IF EXISTS)? target
    (PURGE | CASCADE | RESTRICT)?                                                         # drop
  | TRUNCATE TABLE? target partition?                                                     # truncate
  | DECLARE (OR REPLACE)? (VAR | VARIABLE)? name type?? ((DEFAULT | '=') expr)?           # declare
  | SET (VAR | VARIABLE) (assignments | names '=' group)                                  # setVariable
  | SET ~';'*                                                                             # set
  | USE (schema | CATALOG)? target                                                        # use
  | CACHE LAZY? TABLE target tableOption* (AS? query)?                                    # cache
  | (UNCACHE TABLE (IF EXISTS)? target | CLEAR CACHE)                                     # uncache
  | CALL path '(' arguments? ')'                                                          # procedure
  | COMMENT ON (TABLE | VIEW | COLUMN | schema) target IS (string | NULL)                 # commentOn
  | SHOW ( what=CURRENT schema
         | what=(COLUMNS | PARTITIONS) (IN | FROM)? target ((IN | FROM) target)?
         | what=CREATE TABLE target
         | what=TBLPROPERTIES target ('(' property ')')?
         | ( what=(CATALOGS | SCHEMAS | DATABASES | NAMESPACES | TABLES | VIEWS)
           | TABLE what=EXTENDED
           | WORD? what=FUNCTIONS) ((IN | FROM) target)? (LIKE? string)?)                 # show
  | (DESCRIBE | DESC)
    ((schema | FUNCTION | TABLE)? (EXTENDED | FORMATTED)? target path? | QUERY? query)    # describe
  | REFRESH (TABLE target | string)                                                       # refreshOne
  | (ANALYZE | REFRESH) ~';'*                                                             # refresh
  | MSCK? REPAIR TABLE target ((ADD | DROP | WORD) PARTITIONS)?                           # repair
  | EXPLAIN (EXTENDED | FORMATTED)? query                                                 # explain
  | (RESET | SHOW | ADD) ~';'*                                                  # utility
  ;
viewColumn : name type? comment? ;
alteration
  : (ADD | DROP | REPLACE) PARTITION FIELD item (WITH item)?                              # partitionFields
  | (CREATE (OR REPLACE)? | REPLACE) TAG ifNotExists? name
    (AS OF WORD snapshot=NUMBER)? (RETAIN age=NUMBER UNIT)?                               # setTag
  | DROP TAG (IF EXISTS)? name                                                            # dropTag
  | ADD ifNotExists? (partition (LOCATION string)?)+                                      # addPartitions
  | DROP (IF EXISTS)? partition (',' partition)* PURGE?                                   # dropPartitions
  | RECOVER PARTITIONS                                                                    # recoverPartitions
  | (ADD | REPLACE) (COLUMN | COLUMNS)? ifNotExists?
    ('(' columnDefinitions ')' | columnDefinitions)                                       # addColumns
  | DROP (COLUMN | COLUMNS)? (IF EXISTS)? paths (',' path)*                               # dropColumns
  | RENAME TO (partition | path)                                                          # renameTo
  | RENAME COLUMN? path TO name                                                           # renameColumn
  | (ALTER | CHANGE) COLUMN? path
    ( (SET DATA)? TYPE type | DROP (NOT NULL | DEFAULT) | SET? columnOption
    | columnDefinition)                                                                   # changeColumn
  | SET tableOption                                                                       # setOption
  | UNSET (TBLPROPERTIES | DBPROPERTIES | PROPERTIES) (IF EXISTS)? properties             # unsetProperties
  | WRITE ORDERED BY orderItems                                                           # orderWrites
  | AS query                                                                              # newQuery
  ;
schema : SCHEMA | DATABASE | NAMESPACE ;
target : IDENTIFIER '(' expr ')' | path ;
ifNotExists : IF NOT EXISTS ;
partition : PARTITION '(' exprs ')' ;
columnDefinitions : columnDefinition (',' columnDefinition)* ;
columnDefinition : path type columnOption* ;
columnOption : NOT NULL | DEFAULT value | comment | FIRST | AFTER name ;
comment : COMMENT string ;
tableOption
  : USING path
  | comment
  | LOCATION string
  | (OPTIONS | TBLPROPERTIES | WITH? (DBPROPERTIES | PROPERTIES | SERDEPROPERTIES)) properties
  | PARTITIONED BY '(' partitionField (',' partitionField)* ')'
  | CLUSTERED BY names (SORTED BY '(' orderItems ')')? INTO NUMBER BUCKETS
  | CLUSTER BY names
  | STORED AS (INPUTFORMAT string OUTPUTFORMAT string | word)
  | ROW FORMAT (SERDE string | DELIMITED (WORD WORD? WORD? BY string | MAP WORD WORD BY string | NULL WORD AS string)*)
  ;
partitionField : call | path (type comment?)? ;
properties : '(' property (',' property)* ')' ;
property : (path | STRING) ('='? literal)? ;
functionOption : comment | LANGUAGE word | NOT? DETERMINISTIC | CONTAINS SQL | READS SQL DATA ;

// Queries

query : with? queryTerm queryRest ;
bareQuery : (with queryTerm | simpleQuery) queryRest ;
with : WITH RECURSIVE? namedQuery (',' namedQuery)* ;
namedQuery : name names? levelLimit? (AS (NOT? MATERIALIZED)?)? '(' query ')' ;
levelLimit : WORD WORD WORD NUMBER ;
queryTerm : simpleQuery | '(' query ')' ;
queryRest : (setOperator queryTerm)* orderBy? placement* rowLimit* ;
setOperator : kind=(UNION | INTERSECT | EXCEPT | MINUS) (ALL | DISTINCT)? (BY NAME)? ;
simpleQuery
  : select from? clauses
  | from ((insert select lateralView* clauses queryRest)+ | select? clauses)
  | VALUES row (',' row)* (',' | AS anyName names?)?
  | TABLE path
  ;
row : '(' exprs ')' | '-'? literal ;
select : SELECT (ALL | DISTINCT (ON '(' exprs ')')?)? items ;
items : item (',' item)* ','? ;
item : expr (starOption+ | AS (anyName | string | names) | word)? ;
starOption : (EXCLUDE paths | EXCEPT pathList) | REPLACE '(' items ')' ;
clauses : where? groupBy? (HAVING having=expr)? (WINDOW namedWindow (',' namedWindow)*)? (QUALIFY qualify=expr)? ;
where : WHERE expr ;
groupBy
  : GROUP BY (ALL | DISTINCT? groupingItem (',' groupingItem)* (',' | WITH (ROLLUP | CUBE) | groupingSets)?)
  ;
groupingItem : (ROLLUP | CUBE) '(' exprs ')' | groupingSets | '(' ')' | expr ;
groupingSets : GROUPING SETS '(' groupingItem (',' groupingItem)* ','? ')' ;
orderBy : ORDER BY orderItems ;
orderItems : orderItem (',' orderItem)* ','? ;
orderItem : (ALL | expr) (ASC | DESC)? (NULLS (FIRST | LAST))? ;
placement : (DISTRIBUTE | CLUSTER | SORT) BY orderItems ;
rowLimit
  : LIMIT (ALL | expr (',' expr)?)
  | OFFSET expr (ROW | ROWS)?
  | FETCH (FIRST | NEXT) literal? (ROW | ROWS) ONLY
  ;

// Tables

from : FROM relation joinStep* ','? ;
joinStep
  : ',' relation
  | NATURAL? (ASOF | POSITIONAL)? (INNER | CROSS | (LEFT | RIGHT | FULL) OUTER? | LEFT? (SEMI | ANTI))?
    JOIN relation (ON expr | USING names)?
  | lateralView
  ;
lateralView : LATERAL VIEW OUTER? call alias=word? ((AS anyName | column=word) (',' anyName)*)?? ;
relation : VALUES row (',' row)* tableAlias?? reshaping* | table ;
// The alias is reluctant, so that t SEMI JOIN u has none.
table
  : LATERAL? (call | name '.' call | path asOf? | '(' (bareQuery | table joinStep* queryRest) ')')
    sample? tableAlias?? reshaping*
  ;
sample : TABLESAMPLE '(' sampleSize ')' (WORD '(' seed=NUMBER ')')? ;
sampleSize : (NUMBER | word)+ ;
asOf : FOR? WORD AS OF value | AT '(' WORD '=>' value ')' ;
tableAlias : (AS anyName | word) names? ;
reshaping
  : ( PIVOT '(' items FOR paths IN '(' items ')' ')'
    | UNPIVOT ((INCLUDE | EXCLUDE) NULLS)? '(' paths FOR paths IN '(' unpivoted (',' unpivoted)* ','? ')' ')'
    ) tableAlias??
  ;
unpivoted : paths (AS? (literal | anyName))? ;

// Expressions. Operators are listed in a row, since their precedence depends on the dialect.

exprs : expr (',' expr)* ','? ;
expr : conjunction (OR conjunction)* ;
conjunction : predicate (AND predicate)* ;
predicate : negation* value test* ;
negation : NOT | '!' ;
test
  : op=('=' | '<>' | '!=' | '==' | '<' | '<=' | '>' | '>=' | '<=>')
    (quantifier group | negation* value)                                                  # comparison
  | NOT? BETWEEN SYMMETRIC? predicate AND value                                           # between
  | NOT? IN (group | list | call | path) valueRest                                        # in
  | (NOT? op=(LIKE | ILIKE | RLIKE | REGEXP) | NOT? op=SIMILAR TO | op=('~' | '!~'))
    (quantifier group | pattern=value) (ESCAPE escape=value)?                             # like
  | IS NOT? DISTINCT FROM negation* value                                                 # distinctFrom
  | (IS NOT? what=(NULL | TRUE | FALSE | UNKNOWN) | NOT NULL | ISNULL | NOTNULL) valueRest # is
  ;
quantifier : ANY | SOME | ALL ;
value : operand (operator operand)* ;
valueRest : suffix* (operator operand)* ;
// ARRAY<ARRAY<INT>> ends in two signs, so a shift to the right is no token.
operator : '+' | '-' | '*' | '/' | '//' | '%' | DIV | '^' | '**' | '||' | '&' | '|' | '->>' | '<<' | '>' '>' '>'? ;
operand : signs+=('+' | '-' | '~')* primary suffix* ;
suffix
  : '::' type                                                                             # castSuffix
  | '[' (lower=expr (':' upper=expr?)? | ':' upper=expr?) ']'                             # subscript
  | '.' ('*' | anyName (callArguments callOptions)?)                                      # member
  | SPARK_COLON (anyName | '[' literal ']')                                               # jsonPath
  | AT TIME ZONE primary                                                                  # atTimeZone
  ;
primary
  : literal                                                                               # constant
  | INTERVAL (amount (UNIT intervalRest)? | sign=('-' | '+') amount UNIT intervalRest)    # interval
  | plainWord ('(' NUMBER ')')? timeZone? string                                          # typedText
  | (CAST | TRY_CAST) '(' expr AS type ')'                                                # cast
  | EXTRACT '(' (name | string) (FROM | ',') expr ')'                                     # extract
  | POSITION '(' value (IN expr | ',' exprs) ')'                                          # position
  | CASE subject=expr? (WHEN whens+=expr THEN thens+=expr)+ (ELSE otherwise=expr)? END    # case
  | EXISTS group                                                                          # exists
  | MAP? '{' (entry (',' entry)* ','?)? '}'                                               # braces
  | call callOptions                                                                      # function
  | name                                                                                  # column
  | '*'                                                                                   # star
  | list                                                                                  # listValue
  | group                                                                                 # groupValue
  ;
literal : NUMBER | TYPED_NUMBER | string | NULL | TRUE | FALSE ;
string : (STRING | PREFIXED_STRING)+ | DOLLAR_STRING | PARAMETER ;
amount : NUMBER | string | group ;
intervalRest : TO UNIT | intervalPart* ;
intervalPart : sign=('-' | '+')? (NUMBER | STRING) UNIT ;
// TABLE t is a query, and no column with an alias.
group : '(' ({_input.LA(1) == TABLE}? bareQuery | arguments queryRest | bareQuery) ')' ;
list : ('[' | ARRAY_BRACKET) (exprs (FOR name (',' name)? IN source=expr (IF filter=expr)?)?)? ']' ;
entry : expr ':' expr ;
call : (plainWord | LEFT | RIGHT | LIKE | ILIKE | RLIKE | WINDOW) callArguments ;
callArguments
  : '(' ( {_input.LA(1) == TABLE}? bareQuery
        | (DISTINCT | ALL)? side=(BOTH | LEADING | TRAILING)? arguments? (PLACING placing=expr)?
          (FROM origin=expr)? (FOR length=expr)? orderBy? nullTreatment?
        | bareQuery) ')'
  ;
arguments : argument (',' argument)* ','? ;
argument
  : ((name | '(' name (',' name)* ')') '->' | LAMBDA name (',' name)* ':') expr           # lambda
  | anyName (':=' | '=>') expr                                                            # namedArgument
  | expr (AS anyName | word)?                                                             # plainArgument
  ;
callOptions
  : nullTreatment? (WITHIN GROUP '(' orderBy ')')? (FILTER '(' WHERE? expr ')' nullTreatment?)?
    (OVER (name | window))?
  ;
nullTreatment : (IGNORE | RESPECT) NULLS ;
namedWindow : name AS window ;
window : '(' word? ((PARTITION | DISTRIBUTE) BY exprs)? ((ORDER | SORT) BY orderItems)? frame? ')' ;
frame : (ROWS | RANGE) (BETWEEN bound AND bound | bound) ;
bound : CURRENT ROW | (UNBOUNDED | value) (PRECEDING | FOLLOWING) ;

// Types

type : baseType ('[' ']')* ;
baseType
  : ARRAY ('<' type '>' | '(' type ')')                                                   # arrayType
  | MAP ('<' type ',' type '>' | '(' type ',' type ')')                                   # mapType
  | (STRUCT '<' fields '>' | (STRUCT | ROW) '(' fields ')')                               # structType
  | INTERVAL UNIT (TO UNIT)?                                                              # intervalType
  | (WORD | QUOTED_NAME | TIME | INTERVAL)
    (PRECISION | VARYING)? ('(' NUMBER (',' NUMBER)? ')')? timeZone?                      # simpleType
  ;
timeZone : (WITH LOCAL? | WITHOUT) TIME ZONE ;
fields : field (',' field)* ;
field : anyName (':' | SPARK_COLON)? type (NOT NULL)? comment? ;

// Names. Each rule below takes more keywords than the one before.

paths : path | pathList ;
pathList : '(' path (',' path)* ','? ')' ;
path : name ('.' anyName)* ;
names : '(' name (',' name)* ','? ')' ;

// The name of a function.
plainWord
  : WORD | QUOTED_NAME | ADD | AFTER | ALTER | ANALYZE | ANTI | ARRAY | AT | BUCKETS | BY | CACHE | CALL
  | CASCADE | CATALOG | CATALOGS | CHANGE | CLEAR | CLUSTER | CLUSTERED | COLUMN | COLUMNS | COMMENT
  | CONTAINS | CREATE | CURRENT | DATA | DATABASE | DATABASES | DBPROPERTIES | DECLARE | DEFAULT
  | DELETE | DELIMITED | DESCRIBE | DETERMINISTIC | DIRECTORY | DISTRIBUTE | DIV | DROP | EVOLUTION
  | EXCLUDE | EXPLAIN | EXTENDED | EXTERNAL | FIELD | FILTER | FIRST | FORMAT | FORMATTED | FUNCTION
  | FUNCTIONS | GLOBAL | GROUPING | IDENTIFIER | IF | IGNORE | INCLUDE | INPUTFORMAT | INSERT | INTO
  | ISNULL | LAMBDA | LANGUAGE | LAST | LAZY | LOCAL | LOCATION | MAP | MATCHED | MATERIALIZED | MERGE
  | MINUS | MSCK | NAME | NAMESPACE | NAMESPACES | NEXT | NOTNULL | OF | OPTIONS | ORDERED
  | OUTPUTFORMAT | OVERWRITE | PARTITION | PARTITIONED | PARTITIONS | PLACING | POSITIONAL | PRECISION
  | PROPERTIES | PURGE | QUERY | RANGE | READS | RECOVER | REFRESH | REGEXP | RENAME | REPAIR | REPLACE
  | RESET | RESPECT | RESTRICT | RETAIN | RETURN | RETURNS | ROW | ROWS | SCHEMA | SCHEMAS | SEMI | SERDE
  | SERDEPROPERTIES | SET | SHOW | SORT | SORTED | SOURCE | SQL | STORED | STRUCT | TABLE | TABLES
  | TAG | TARGET | TBLPROPERTIES | TEMP | TEMPORARY | TIME | TRUNCATE | TYPE | UNCACHE | UNIT | UNKNOWN
  | UNSET | UPDATE | USE | VAR | VARIABLE | VARYING | VIEW | VIEWS | WITHOUT | WRITE | ZONE
  ;
// An alias without AS.
word
  : plainWord | ASC | CAST | CUBE | DESC | END | ESCAPE | EXTRACT | FOLLOWING | INTERVAL | NULLS | ONLY
  | PIVOT | POSITION | PRECEDING | RECURSIVE | ROLLUP | SETS | TO | TRY_CAST | UNBOUNDED | UNPIVOT
  | WITHIN
  ;
// The name of a column or a table.
name
  : word | ASOF | CROSS | FETCH | FULL | GROUP | INNER | LEFT | LIMIT | NATURAL | OFFSET | ORDER | OUTER
  | OVER | QUALIFY | RIGHT | SIMILAR | VALUES | WINDOW
  ;
// What follows a dot or AS.
anyName
  : name | ALL | AND | AS | BETWEEN | BOTH | CASE | DISTINCT | ELSE | EXCEPT | EXISTS | FALSE | FOR | FROM
  | HAVING | ILIKE | IN | INTERSECT | IS | JOIN | LATERAL | LEADING | LIKE | NOT | NULL | ON | OR | RLIKE
  | SELECT | SYMMETRIC | TABLESAMPLE | THEN | TRAILING | TRUE | UNION | USING | WHEN | WHERE | WITH
  ;

// Tokens

OPEN : '(' ;
CLOSE : ')' ;
OPEN_BRACKET : '[' ;
CLOSE_BRACKET : ']' ;
OPEN_BRACE : '{' ;
CLOSE_BRACE : '}' ;
SEMICOLON : ';' ;
COMMA : ',' ;
SPARK_COLON : [:] {spark}? ;
COLON : ':' ;
DASH : '-' ;
EQ : '=' ;
EQ2 : '==' ;
NE : '<>' ;
NE2 : '!=' ;
LT : '<' ;
LE : '<=' ;
GT : '>' ;
GE : '>=' ;

NUMBER : (DIGITS ('.' DIGITS?)? | '.' DIGITS) ([eE] [-+]? DIGITS)? ;
TYPED_NUMBER : NUMBER ([lLsSyYdDfF] | [bB] [dD]) {spark}? ;
DIGIT_WORD : [0-9]+ LETTER (LETTER | [0-9])* ;
STRING : '\'' {!spark}? (~'\'' | '\'\'')* '\'' | '\'' {spark}? ESCAPED | '"' {spark}? (~["\\] | '\\' . | '""')* '"' ;
PREFIXED_STRING : [eE] '\'' {!spark}? ESCAPED | [rR] ('\'' {spark}? ~'\''* '\'' | '"' {spark}? ~'"'* '"') ;
QUOTED_NAME : '"' {!spark}? (~'"' | '""')* '"' | '`' (~'`' | '``')* '`' ;
ARRAY_BRACKET : [aA] [rR] [rR] [aA] [yY] [ \t\r\n]* '[' {!spark}? ;
WORD : LETTER (LETTER | [0-9] | '$' {!spark}?)* ;
PARAMETER : '$' (LETTER | [0-9])+ ;
REFERENCE : '${' [A-Za-z0-9_.:-]+ '}' {spark}? ;
// These two are only the openings. Lexer finds their ends.
DOLLAR_STRING : '$' ([A-Za-z_] [A-Za-z_0-9]*)? '$' ;
BLOCK_COMMENT : '/*' ;
BLANK : ([ \t\r\n\f\u00A0\uFEFF]+ | '--' ~[\r\n]*) -> skip ;
// In Spark, a backslash at the end of a comment's line takes in the next line.
LONG_COMMENT : '--' (~[\r\n]* '\\\n')+ ~[\r\n]* {spark}? -> skip ;
UNREADABLE : . ;

fragment DIGITS : [0-9]+ ('_' [0-9]+)* ;
fragment ESCAPED : (~['\\] | '\\' . | '\'\'')* '\'' ;
fragment LETTER : [A-Za-z_\u00C0-\u00D6\u00D8-\u00F6\u00F8-\u1FFF\u3040-\uFAFF] ;
