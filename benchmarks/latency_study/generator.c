/* An open-loop HTTP load generator: generator PORT REQUEST_FILE REQUEST_COUNT RATE_HZ SECONDS SEED > OUTCOMES
 *
 * REQUEST_FILE has REQUEST_COUNT complete requests of equal size. Arrivals are Poisson, and a request waits for one of
 * CONNECTION_COUNT keep-alive connections. The output is an array of Outcome. */

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { CONNECTION_COUNT = 64, RESPONSE_BYTES = 4096, TAIL_BYTES = 256, DRAIN_SECONDS = 10 };

typedef struct {
    double due_time, send_time, end_time;
    long status, round, request_index;
    char tail[TAIL_BYTES]; /* The end of the response, which holds the scores. */
} Outcome;

typedef struct {
    int descriptor;
    long size;
    Outcome *outcome;
    char response[RESPONSE_BYTES];
} Connection;

static Connection connections[CONNECTION_COUNT], *idle_connections[CONNECTION_COUNT];
static int idle_count, epoll_descriptor, port;

static double read_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static void release_connection(Connection *connection, int is_broken) {
    if (is_broken) close(connection->descriptor), connection->descriptor = 0;
    if (connection->outcome) connection->outcome->end_time = read_seconds(), idle_connections[idle_count++] = connection;
    connection->outcome = NULL, connection->size = 0;
}

static int open_connection(Connection *connection) {
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    connection->descriptor = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(connection->descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, connection->descriptor, &(struct epoll_event){EPOLLIN, {connection}});
    return connect(connection->descriptor, (struct sockaddr *)&address, sizeof address) == 0;
}

static long parse_number_after(const char *text, const char *prefix) {
    const char *match = strcasestr(text, prefix);
    return match ? atol(match + strlen(prefix)) : -1;
}

static void read_response(Connection *connection) {
    char *response = connection->response;
    long count = read(connection->descriptor, response + connection->size, RESPONSE_BYTES - 1 - connection->size);
    if (count <= 0 || !connection->outcome) return release_connection(connection, 1);
    response[connection->size += count] = 0;
    char *head_end = strstr(response, "\r\n\r\n"), *end = response + connection->size;
    if (!head_end || head_end + 4 + parse_number_after(response, "content-length:") > end) return;
    connection->outcome->status = parse_number_after(response, " ");
    connection->outcome->round = parse_number_after(head_end, "\"model_version\":\"");
    if (connection->size >= TAIL_BYTES) memcpy(connection->outcome->tail, end - TAIL_BYTES, TAIL_BYTES);
    release_connection(connection, 0);
}

int main(int argument_count, char **arguments) {
    FILE *file = argument_count == 7 ? fopen(arguments[2], "rb") : NULL;
    if (!file) return 2;
    long request_count = atol(arguments[3]), request_bytes = lseek(fileno(file), 0, SEEK_END) / request_count;
    char *requests = mmap(NULL, request_count * request_bytes, PROT_READ, MAP_PRIVATE | MAP_POPULATE, fileno(file), 0);
    long total_count = atof(arguments[4]) * atof(arguments[5]), sent_count = 0;
    Outcome *outcomes = calloc(total_count, sizeof(Outcome));
    port = atoi(arguments[1]), epoll_descriptor = epoll_create1(0);
    prctl(PR_SET_TIMERSLACK, 1);
    srand48(atol(arguments[6]));
    for (Connection *connection = connections; connection < connections + CONNECTION_COUNT; connection++) {
        idle_connections[idle_count++] = connection;
        if (!open_connection(connection)) release_connection(connection, 1);
    }
    for (long index = 0; index < total_count; index++) outcomes[index].request_index = lrand48() % request_count;
    double last_time = read_seconds() + 0.2, now;
    for (long index = 0; index < total_count; index++)
        outcomes[index].due_time = last_time -= log(1 - drand48()) / atof(arguments[4]);

    while ((sent_count < total_count || idle_count < CONNECTION_COUNT) && (now = read_seconds()) < last_time + DRAIN_SECONDS) {
        while (sent_count < total_count && idle_count && outcomes[sent_count].due_time <= now) {
            Connection *connection = idle_connections[--idle_count];
            (connection->outcome = &outcomes[sent_count++])->send_time = now;
            char *request = requests + connection->outcome->request_index * request_bytes;
            if (!(connection->descriptor || open_connection(connection)) ||
                send(connection->descriptor, request, request_bytes, MSG_NOSIGNAL) < request_bytes)
                release_connection(connection, 1);
        }
        double wait_seconds = sent_count < total_count && idle_count ? outcomes[sent_count].due_time - read_seconds() : 1;
        struct timespec timeout = {0, 1e9 * fmin(fmax(wait_seconds, 0), 0.1)};
        struct epoll_event events[CONNECTION_COUNT];
        int event_count = epoll_pwait2(epoll_descriptor, events, CONNECTION_COUNT, &timeout, NULL);
        for (int index = 0; index < event_count; index++) read_response(events[index].data.ptr);
    }
    return fwrite(outcomes, sizeof(Outcome), total_count, stdout) != (size_t)total_count;
}
